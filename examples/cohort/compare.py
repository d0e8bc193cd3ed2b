"""Compare the answers in the current directory with pandas, SciPy, scikit-learn and lifelines on the pooled rows."""

import itertools
import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pandas as pd
from lifelines import KaplanMeierFitter
from lifelines.statistics import multivariate_logrank_test
from scipy.stats import chi2_contingency
from sklearn import metrics

import fedledger
from predict import predict_deaths

# A key is a table's name, the labels of a row, and a statistic.
Expectation = tuple[tuple[Any, ...], float]
MEASUREMENTS = ["age", "calories", "weight_loss"]


def read_answer(name: str) -> dict[tuple[str, ...], dict[str, Any]]:
    return {
        (table["name"], *row["labels"], statistic): value
        for table in json.loads(Path(f"{name}.json").read_text())["tables"]
        for row in table["rows"]
        for statistic, value in zip(table["statistics"], row["values"], strict=True)
    }


def list_cohort_values(patients: pd.DataFrame) -> Iterator[Expectation]:
    age_groups = pd.cut(patients["age"], [18, 60, 70, 101], right=False, labels=["[18, 60)", "[60, 70)", "[70, 100]"])
    ecog = patients["ecog"].astype("Int64").astype("string").fillna("(missing)")
    for labels, count in patients.groupby([age_groups, ecog], observed=True).size().items():
        yield ("count", *labels, "count"), count
    for (sex, rows), name in itertools.product(patients.groupby("sex"), MEASUREMENTS):
        yield ("summary", sex, name, "count"), rows[name].count()
        yield ("summary", sex, name, "missing"), rows[name].isna().sum()
        yield ("summary", sex, name, "mean"), rows[name].mean()
        yield ("summary", sex, name, "variance"), rows[name].var()
    complete = patients[MEASUREMENTS].dropna()
    for first, second in itertools.combinations_with_replacement(MEASUREMENTS, 2):
        yield ("covariance", first, second, "covariance"), complete.cov().loc[first, second]
        yield ("covariance", first, second, "correlation"), complete.corr().loc[first, second]
    for age in range(18, 99):
        yield ("histogram", f"[{age}, {age + 1})", "count"), (patients["age"] == age).sum()
    for quantile in (0.1, 0.5, 0.9):
        yield ("quantiles", quantile, "value"), patients["age"].quantile(quantile, interpolation="lower")
    table = pd.crosstab(patients["sex"], patients["died"])
    for labels, count in table.stack().items():
        yield ("contingency table", *labels, "count"), count
    yield ("chi-square test", "p_value"), chi2_contingency(table, correction=False).pvalue
    for sex, rows in patients.groupby("sex"):
        curve = KaplanMeierFitter().fit(rows["days"], rows["died"])
        yield ("survival", sex, "median"), curve.median_survival_time_
        for day in rows["days"].unique():
            yield ("survival curve", sex, day, "survival"), curve.predict(day)
            yield ("survival curve", sex, day, "at_risk"), curve.event_table["at_risk"][day]
    test = multivariate_logrank_test(patients["days"], patients["sex"], patients["died"])
    yield ("log-rank test", "chi_square"), test.test_statistic
    yield ("log-rank test", "p_value"), test.p_value


def list_evaluation_values(patients: pd.DataFrame) -> Iterator[Expectation]:
    rows = predict_deaths(fedledger.load_arrays("model.safetensors"), patients)
    labels, predictions = rows["died"], rows["prediction"].astype(int)
    for label, prediction in itertools.product((0, 1), repeat=2):
        count = metrics.confusion_matrix(labels, predictions)[label, prediction]
        yield ("confusion matrix", label, prediction, "count"), count
    for label in (0, 1):
        yield ("classes", label, "sensitivity"), metrics.recall_score(labels, predictions, pos_label=label)
        yield ("classes", label, "precision"), metrics.precision_score(labels, predictions, pos_label=label)
        yield ("classes", label, "dice"), metrics.f1_score(labels, predictions, pos_label=label)
    yield ("accuracy", "accuracy"), metrics.accuracy_score(labels, predictions)
    yield ("AUROC", "auroc"), metrics.roc_auc_score(labels, rows["risk"])
    yield ("Dice", "dice"), metrics.f1_score(labels, predictions)


def list_private_values() -> Iterator[Expectation]:
    patients = pd.concat(pd.read_csv(f"{name}-patients.csv") for name in ("north", "east", "south"))
    for sex, count in patients["sex"].value_counts().items():
        yield ("count", sex, "count"), count


def count_differences(name: str, expectations: Iterator[Expectation], *, has_noise: bool = False) -> int:
    answer = read_answer(name)
    results = []
    for key, expected in expectations:
        actual = answer[tuple(map(str, key))]
        # Noise exceeds 1.5 times the width of its 95% interval with a probability of 4e-9.
        tolerance = 1.5 * (actual["high"] - actual["low"]) if has_noise else 1e-12
        results.append(math.isclose(actual["value"], expected, rel_tol=1e-9, abs_tol=tolerance))
        if not results[-1]:
            print(f"{name}: {key} is {actual}, expected {expected}")
    print(f"{name}: {sum(results)} of {len(results)} values agree")
    return results.count(False)


if __name__ == "__main__":
    pooled = pd.read_csv("pooled.csv")
    difference_count = (
        count_differences("cohort", list_cohort_values(pooled))
        + count_differences("evaluation", list_evaluation_values(pooled))
        + count_differences("private", list_private_values(), has_noise=True)
    )
    sys.exit(1 if difference_count else 0)
