// `polder relay`: the far end of a launcher's connection. It starts one agent, or finds it again,
// and passes on what that writes.
#pragma once

namespace polder::remote {

// Talks on standard input and output, until the agent has ended or the connection has.
int run_relay();

}  // namespace polder::remote
