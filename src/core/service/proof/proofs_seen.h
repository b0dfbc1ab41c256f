#pragma once

namespace emberline {

// What the log has shown a console, in a mesh that began without an authority.
struct ProofsSeen {
    bool any = false;
    bool own = false;        // one under this console's id
    bool shuts_out = false;  // it has no keys, and the authority does not count it among the consoles
};

}  // namespace emberline
