# After an upgrade from 0.3.0, results that the launcher had lost were not fetched

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A job of 0.3.0 with `--collect` was stopped, the launcher's results were lost, and the new release resumed it. It ended with status 0, and the files from before the stop stayed on the hosts.

**Cause.** The import of a host's ledger left out the files with a receipt, which then passed for files that were there before the job.

**Fix.** All of the ledger's unchanged files are imported. Release 0.3.0 stamped each copy with the time that orders the versions, so a copy that is still there has the same place and is not sent again.

**Cost.** The first run after the upgrade reads those files once on each host, for their digests.

**Test.** `FromRelease03Test.AFileWithAReceiptIsImportedAtThePlaceOfItsCopy`.
