// What the loops must tell polder_keep. Each ends the job if a kept variable is out of reach.
#pragma once

namespace polder::fortran {

void look_before_loop();
void look_before_boundary();

}  // namespace polder::fortran
