// Python reads code from files of any name, such as a zip file on `sys.path`.
#pragma once

namespace polder::python {

// Has the agent hold the job to one version of each, from now on and of those that are loaded.
void report_code_files();

}  // namespace polder::python
