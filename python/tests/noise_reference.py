"""A NumPy reference for the default noise on an F32 or F64 tensor of a network.

It omits the rules for L1 penalties, adaptive decay, scaled rows, tables per class and covariances.
"""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np
import torch

NOISE_RATIO = 0.5
BLOCK_LENGTH = 2**17
DECOY_SAMPLE_COUNT = 64
MAX_DECOY_SCORE_COUNT = 2**15


class Noise(NamedTuple):
    """The distribution of one workstation's noise on each element of a flattened tensor.

    With decoy_probability, a decoy adds decoy_variances times a standard exponential value to variances.
    """

    variances: Any
    decoy_variances: Any
    decoy_probability: float


def list_sample_indexes(element_count: int) -> Any:
    return np.arange(min(element_count, 1024)) * 2654435761 % element_count


def list_blocks(row_count: int, row_length: int) -> list[Any]:
    width = min(row_length, BLOCK_LENGTH // min(row_count, 64))
    height = BLOCK_LENGTH // width
    return [
        np.s_[row : row + height, column : column + width]
        for row in range(0, row_count, height)
        for column in range(0, row_length, width)
    ]


def find_inactive_elements(previous: Any, trained: Any) -> Any:
    """Return which elements of two flat arrays are unchanged, zero, or have only the tensor's common decay."""
    tolerance = 2.0**-17
    is_inactive = (np.abs(trained - previous) <= 2.0**-22 * np.abs(trained)) | (trained == 0)
    sample = list_sample_indexes(trained.size)
    factors = trained[sample] / previous[sample]
    factors = np.sort(factors[(factors > 0) & (factors < 1)])
    starts = np.searchsorted(factors, factors * (1 - tolerance))
    counts = np.arange(factors.size) + 1 - starts
    if counts.max(initial=0) >= 3 + factors.size // 128:
        decay = factors[starts[counts.argmax()] + counts.max() // 2]
        tolerance = max(tolerance, min((1 - decay) / 8, 2.0**-10))
        is_inactive |= np.abs(trained - decay * previous) <= tolerance * np.abs(trained)
    return is_inactive


def fit_slope(previous: Any, differences: Any) -> float:
    """Return the factor of the flat array previous that a weight decay adds to differences, or 0."""
    sample = list_sample_indexes(previous.size)
    previous, differences = previous[sample], differences[sample]
    slopes = np.diff(differences) / np.diff(previous)
    if not np.isfinite(slopes).any():
        return 0
    slope = np.quantile(slopes[np.isfinite(slopes)], 0.5, method="higher")
    residual, magnitude = np.quantile(np.abs([differences - slope * previous, differences]), 0.5, 1, method="higher")
    return float(slope * (residual <= 0.75 * magnitude))


def find_backgrounds(differences: Any, residuals: Any, is_active: Any) -> Any:
    """Return which elements belong to the smallest residuals of their row, if those have a common sign."""
    max_exponents = np.frexp(np.sqrt(np.mean(residuals**2, axis=1, keepdims=True)))[1] - 1
    distances = np.clip(max_exponents - np.frexp(residuals)[1], 0, 32)
    sign_bits = np.signbit(residuals)
    cells = 66 * np.arange(len(residuals))[:, None] + 33 * sign_bits + 32 - distances
    counts = np.bincount(cells[is_active], minlength=66 * len(residuals)).reshape(-1, 2, 33).cumsum(axis=2)
    larger_counts = counts[:, :, -1:] - counts
    is_opposed = 16 * larger_counts[:, ::-1] > larger_counts.sum(axis=1, keepdims=True)
    scores = (counts - 3 * counts[:, ::-1]) * is_opposed
    is_background = np.zeros(residuals.shape, bool)
    for row in np.flatnonzero(scores.max(axis=(1, 2)) >= max(16, residuals.shape[1] // 16)):
        sign_bit, rank = divmod(scores[row].argmax(), 33)
        has_sign = sign_bits[row] == sign_bit
        has_small_unit = ~has_sign & is_active[row] & (distances[row] >= 3)
        has_small_unit &= 8 * np.abs(residuals[row]) > np.abs(differences[row])
        is_isolated = np.convolve(has_small_unit, np.ones(13), "same") == 0
        is_background[row] = has_sign & (distances[row] >= 32 - rank) & is_isolated
    return is_background


def find_quantile(squares: Any, share: float) -> Any:
    """Return a quantile of the roots of squares, rounded down to a power of two."""
    return np.exp2(np.floor(np.log2(np.quantile(squares, share, method="inverted_cdf")) / 2))


def compute_spread(previous: Any, squares: Any) -> Any:
    """Return the second term's variances in a block with the squared differences squares."""
    row_means = squares.mean(axis=1, keepdims=True)
    column_factors = np.nansum(squares / row_means, axis=0) / max(1, np.count_nonzero(row_means))
    is_centered = np.abs(previous.sum(axis=0)) < np.abs(previous).sum(axis=0) / 2
    column_factors = np.where(is_centered, (column_factors + 1) / 2, column_factors)
    value_factors = 4 * previous**2 / np.mean(previous**2, axis=1, keepdims=True)
    spread = row_means * np.minimum(column_factors, value_factors * np.minimum(1, column_factors))
    return np.where(np.isnan(spread), squares, spread)


def are_raw_statistics(values: Any, differences: Any) -> bool:
    """Return whether values mostly have one sign, and very unequal magnitudes that predict those of differences."""
    values, differences = (array[(values != 0) & (differences != 0)] for array in (values, differences))
    common = values[np.sign(values) == np.sign(values.sum())]
    if 3 * common.size <= 2 * values.size or abs(common.sum()) <= 0.95 * np.abs(values).sum():
        return False
    exponents = np.frexp([values, differences])[1]
    return bool(exponents[0].var() > 4.5 and np.corrcoef(exponents)[0, 1] > 0.6)


def find_squared_weight_scale(previous: Any, differences: Any) -> float:
    """Return the upper quartile of the squares of the matrix previous if it looks like weights, and otherwise 0."""
    indexes = list_sample_indexes(previous.size)
    sample = np.sort(previous.ravel()[indexes])
    upper_index = 3 * sample.size // 4
    is_vector = len(previous) == 1
    is_long_signed_vector = is_vector and sample.size > 256 and sample[0] < 0
    has_offset = sample[sample.size // 4] >= 0 or (not is_vector and sample[upper_index] <= 0)
    is_raw = is_vector and are_raw_statistics(previous.ravel()[indexes], differences.ravel()[indexes])
    if sample.size < 16 or (has_offset and not is_long_signed_vector) or is_raw:
        return 0
    return float(np.sort(sample**2)[upper_index])


def find_static_lines(previous: Any, trained: Any) -> Any:
    """Return which elements are in a row or column of a block that changes far less than the whole matrix."""
    squares = np.square(trained - previous)
    max_mean_square, mean_squared_weight = squares.mean() / 64, np.mean(previous**2)
    is_static = np.zeros(trained.shape, bool)
    for block, axis in itertools.product(list_blocks(*trained.shape), (0, 1)):
        values = trained[block]
        if values.shape[axis] < 8 or values.shape[1 - axis] == 1:
            continue
        terms = [squares[block], values**2, previous[block] ** 2, values, np.abs(values)]
        mean_square, trained_square, previous_square, mean, magnitude = np.mean(terms, axis=axis + 1, keepdims=True)
        value_share = np.minimum(1, np.minimum(trained_square, previous_square) / mean_squared_weight)
        is_static[block] |= (mean_square <= max_mean_square * value_share) & (np.abs(mean) <= 0.75 * magnitude)
    return is_static


def bound_variances(variances: Any, trained: Any) -> Any:
    """Return the mean squares of noise that keeps trained non-negative."""
    normals = np.linspace(-5, 5, 101)[:, None]
    noise = normals * np.sqrt(variances)
    is_reflected = (trained == 0) | (variances > np.square(0.6875 * trained))
    bounded = np.where(is_reflected, np.abs(trained + noise) - trained, noise / (1 + (noise / trained) ** 4) ** 0.25)
    return np.average(bounded**2, axis=0, weights=np.exp(-(normals[:, 0] ** 2) / 2))


@np.errstate(all="ignore")
def compute_noise(previous: Any, trained: Any, *, is_statistic: bool, factor: float) -> Noise:
    """Return the noise on the differences from previous to trained, after its multiplication by factor."""
    has_dense_model_shape = trained.size <= 256 or (trained.size <= 1024 and max(trained.shape) <= 128)
    row_count = next((length for length in trained.shape if 1 < length < trained.size), 1)
    previous, trained = (values.astype(np.float64).reshape(row_count, -1) for values in (previous, trained))
    squares = np.square(trained - previous)
    is_active = ~find_inactive_elements(previous.ravel(), trained.ravel()).reshape(trained.shape)
    squared_weight_scale = find_squared_weight_scale(previous, trained - previous)
    if squared_weight_scale and not has_dense_model_shape:
        is_active &= ~find_static_lines(previous, trained)
    if trained.min() < 0 and not is_statistic:
        differences = trained - previous
        residuals = differences - fit_slope(previous.ravel(), differences.ravel()) * previous
        for block in list_blocks(*trained.shape):
            is_active[block] &= ~find_backgrounds(differences[block], residuals[block], is_active[block])
            is_active[block] &= ~find_backgrounds(differences[block].T, residuals[block].T, is_active[block].T).T
    share, typical_square, has_raw_coefficients = 1.0, 0.0, False
    if is_active.any():
        quartile = find_quantile(squares[is_active], 0.25)
        mean_square = squares.sum() / is_active.sum()
        if row_count == 1 and trained.min() < 0 and not is_statistic and mean_square > (12 * quartile) ** 2:
            sample = list_sample_indexes(trained.size)
            has_raw_coefficients = not are_raw_statistics(trained[0, sample], (trained - previous)[0, sample])
        code_quantile = find_quantile(squares[is_active], 0.75) if has_raw_coefficients else quartile
        typical_square = min((4 * code_quantile) ** 2, mean_square)
        if row_count > 1:
            typical_square = max(typical_square, min(mean_square, squared_weight_scale))
        if trained.min() >= 0 or trained.size <= 256:
            share = float(mean_square <= (12 * quartile) ** 2)
    squared_floor = min(typical_square, 4 * squares.sum() / max(1, np.sum(~is_active)))
    floors = ~is_active * squared_floor
    has_decoys = np.zeros(trained.shape, bool)
    has_unknown_unit = np.full(trained.shape, trained.min() < 0 and trained.shape[1] < 32)
    variances = squares.copy()
    line_squares = np.zeros(trained.shape)
    for block in list_blocks(*trained.shape):
        variances[block] += share * compute_spread(previous[block], squares[block])
        has_unknown_unit[block] |= ~is_active[block].any(axis=0)
        row_squares = np.mean(previous[block] ** 2, axis=1, keepdims=True)
        column_squares = np.abs(previous[block]).mean(axis=0) ** 2
        line_squares[block] = np.where(is_active[block].any(axis=0), row_squares, column_squares)
        for axis in (0, 1):
            counts = is_active[block].sum(axis=axis, keepdims=True)
            sums = squares[block].sum(axis=axis, keepdims=True, where=is_active[block])
            floors[block] = np.fmin(floors[block], sums / counts)
            has_decoys[block] |= counts == 0
    if is_active.any():
        sparsity = min(1, 2 * np.mean(~is_active))
        unit_share = max(sparsity / 4, has_raw_coefficients * 0.75 * sparsity**2)
        max_floor = np.square(4 * sparsity * find_quantile(squares[is_active], unit_share))
        max_floors = np.maximum(max_floor, np.minimum(squared_weight_scale, line_squares))
        floors[has_unknown_unit] = np.minimum(floors, max_floors)[has_unknown_unit]
    least_spread = np.minimum(previous**2, squared_weight_scale) * min(1, squares.sum() / np.sum(previous**2))
    variances = NOISE_RATIO**2 * np.maximum(variances, squares + least_spread)
    floors *= NOISE_RATIO**2
    # Half of the floor's variance in a line without an active element goes to decoys.
    decoy_probability = squared_floor / typical_square / 12 if typical_square else 0
    decoy_variances = has_decoys * floors / 2
    floors -= decoy_variances
    if trained.min() < 0:
        variances += floors
    else:
        variances = np.minimum(variances, np.square(0.6875 * trained)) + floors
        variances = bound_variances(variances.ravel(), trained.ravel())
    decoy_variances /= decoy_probability or 1
    return Noise(factor**2 * variances.ravel(), factor**2 * decoy_variances.ravel(), decoy_probability)


def compute_normal_scores(errors: Any, noises: list[Noise], rounding_variances: Any) -> Any:
    """Return values that are standard normal if errors is the sum of noises and of normal rounding errors.

    Without decoys, that is the error divided by its deviation. With them, it is the normal quantile of the error's
    probability under the mixture of variances.
    """
    variances = rounding_variances + sum(noise.variances for noise in noises)
    scores = errors / np.sqrt(variances)
    indexes = np.flatnonzero(sum(noise.decoy_variances for noise in noises))
    decoy_variances = np.array([noise.decoy_variances[indexes] for noise in noises])
    probabilities = np.array([noise.decoy_probability for noise in noises])
    exponentials = -np.log((np.arange(DECOY_SAMPLE_COUNT) + 0.5) / DECOY_SAMPLE_COUNT)
    samples = np.random.default_rng(0).permuted(np.tile(exponentials, (len(noises), 1)), axis=1).T
    tails = np.zeros(indexes.size)
    for is_decoy in itertools.product([False, True], repeat=len(noises)):
        deviations = np.sqrt(variances[indexes] + (samples * is_decoy) @ decoy_variances)
        erfcs = torch.from_numpy(np.abs(errors[indexes]) / math.sqrt(2) / deviations).erfc_().numpy()
        tails += np.where(is_decoy, probabilities, 1 - probabilities).prod() * erfcs.mean(axis=0) / 2
    scores[indexes] = np.copysign(torch.special.ndtri(torch.from_numpy(tails.clip(1e-300))).numpy(), errors[indexes])
    return scores


def check_decoy_scores(scores: Any, noises: list[Noise]) -> None:
    """Bound the mean square of all decoy scores of a tensor that subsample_decoy_scores would shorten."""
    indexes = np.flatnonzero(sum(noise.decoy_variances for noise in noises))
    if indexes.size > MAX_DECOY_SCORE_COUNT:
        mean_square = np.mean(scores[indexes] ** 2)
        assert abs(mean_square - 1) < 0.2, f"mean_square={mean_square} for {indexes.size} decoy scores, expected 1"


def subsample_decoy_scores(scores: Any, noises: list[Noise]) -> Any:
    """Return all scores without a decoy variance, and at most MAX_DECOY_SCORE_COUNT others.

    The elements of a line share one decoy factor, so the norm of many varies more than that of independent values.
    """
    indexes = np.flatnonzero(sum(noise.decoy_variances for noise in noises))
    return np.delete(scores, np.random.default_rng(0).permutation(indexes)[MAX_DECOY_SCORE_COUNT:])
