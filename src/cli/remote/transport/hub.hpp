// `polder hub`: the far end of a trunk. It starts a relay for each call, on its own host or by a
// login to another of its block. It keeps nothing, so another hub can take its place.
#pragma once

namespace polder::remote {

int run_hub();

}  // namespace polder::remote
