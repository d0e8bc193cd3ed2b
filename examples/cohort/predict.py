"""Evaluate the model that a query names on one hospital's patients: predict.py TABLE."""

import sys
from collections.abc import Mapping

import numpy as np
import pandas as pd

import fedledger
from fedledger.statistics import evaluate_model


def compute_features(patients: pd.DataFrame) -> fedledger.Array:
    return np.column_stack([(patients["age"] - 60) / 10, patients["sex"] == "male", patients["ecog"].fillna(1)])


def predict_deaths(model: Mapping[str, fedledger.Array], patients: pd.DataFrame) -> pd.DataFrame:
    # The query's bins resolve 3 decimals, so with this rounding its AUROC equals that of the rows.
    risk = (1 / (1 + np.exp(-compute_features(patients) @ model["weight"] - model["bias"]))).round(3)
    return patients.assign(risk=risk, prediction=risk >= 0.5, overlap=(risk >= 0.5) & (patients["died"] == 1))


if __name__ == "__main__":
    path = sys.argv[1]
    patients = pd.read_parquet(path) if path.endswith(".parquet") else pd.read_csv(path)
    evaluate_model(lambda model: predict_deaths(model.get_arrays(), patients))
