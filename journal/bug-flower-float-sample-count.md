# The Flower adapter refused `num-examples` of 10.0

- **Found by** a model's trial of clients.
- **Symptom.** Such an app failed in each round with `expected a positive integer`.
- **Cause.** A `MetricRecord` may hold floats, and the adapter passed the value to `Task.send` unchanged.
- **Fix.** It converts an integral float. A fraction is still refused, because credit is for whole samples.
- **Test.** `test_integral_float_is_a_sample_count`.
- **Cost.** None.
