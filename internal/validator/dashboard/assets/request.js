const requestTimeoutMillis = 10_000;

/** Runs one request at a time, so that a slow response never replaces that of a later request. */
export class LatestRequest {
  #controller;
  #hasSucceeded = false;

  cancel() {
    this.#controller?.abort();
  }

  /** Returns {status, headers, text}, with status 0 for a network error, or null if the request was superseded. */
  async send(url) {
    this.cancel();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    let result;
    try {
      const response = await fetch(url, { signal: AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMillis)]) });
      result = { status: response.status, headers: response.headers, text: (await response.text()).trim() };
    } catch (error) {
      result = { status: 0, text: error.message };
    }
    // A sign-on proxy answers 401 once its session has expired, and renews it only for a request of the page.
    if (result.status === 401 && this.#hasSucceeded) location.reload();
    this.#hasSucceeded ||= result.status === 200;
    return signal.aborted ? null : result;
  }
}
