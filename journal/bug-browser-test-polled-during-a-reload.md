# A browser test failed when its poll met the page's reload

Found by CI. `dashboard.TestExpiredSessionReloadsThePageInBrowser` failed once with "Inspected target navigated or closed".

The test makes the page reload, and `browser.WaitForText` took the evaluation that this interrupts for a failure. It now polls again until its timeout, and still requires the same text.
