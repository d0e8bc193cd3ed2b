"""Write each hospital's patients to the current directory, and a model for the hospitals to evaluate.

The table is that of the North Central Cancer Treatment Group, as the package lifelines ships it: Loprinzi et al.,
"Prospective evaluation of prognostic variables from patient-completed questionnaires", J Clin Oncol 12(3), 1994.
"""

import pandas as pd
from lifelines.datasets import load_lung
from sklearn.linear_model import LogisticRegression

import fedledger
from predict import compute_features

COLUMN_NAMES = {"time": "days", "status": "died", "ph.ecog": "ecog", "meal.cal": "calories", "wt.loss": "weight_loss"}


def write_patients(patients: pd.DataFrame) -> None:
    """Give each hospital the patients of whole institutions, so that they differ in number and kind."""
    hospital_indexes = patients["inst"].fillna(0) % 4
    for index, name in enumerate(["north", "east", "south"]):
        patients[hospital_indexes == index].to_csv(f"{name}-patients.csv", index=False)
    patients[hospital_indexes == 3].to_parquet("west-patients.parquet")


if __name__ == "__main__":
    patients = load_lung().rename(columns=COLUMN_NAMES)
    patients["sex"] = patients["sex"].map({1: "male", 2: "female"})
    patients.to_csv("pooled.csv", index=False)
    write_patients(patients)
    # A real model would come from a study, and be evaluated on other patients than those that trained it.
    fitted = LogisticRegression(class_weight="balanced").fit(compute_features(patients), patients["died"])
    fedledger.save_model({"weight": fitted.coef_[0], "bias": fitted.intercept_}, "model.safetensors")
