"""Write the fixtures with the reference library: pip install safetensors numpy ml_dtypes."""

from pathlib import Path

import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

output_directory = Path(__file__).parent
values = [[1.5, -2.0, 0.25], [0.0, 96.0, -0.125]]
tensors = {
    "f16": np.array(values, np.float16),
    "bf16": np.array(values, ml_dtypes.bfloat16),
    "f32": np.array(values, np.float32),
    "f64": np.array(values, np.float64),
    "counter": np.array(7, np.int64),
    "single": np.array([3.0], np.float32),
    "empty": np.zeros([0], np.float32),
    "mask<\u00e9>": np.array([True, False, True]),
}
save_file(tensors, output_directory / "all_types.safetensors", metadata={"format": "np"})
save_file({"weight": tensors["f32"]}, output_directory / "no_metadata.safetensors")
