#pragma once

#include "field/register.h"

namespace emberline {

// Holds the folder of a new mesh while its bundles are written. What an interrupted run left there is
// removed: that mesh was never registered, and the next has another key. Any other content throws InputError.
class FoundingFolder {
public:
    explicit FoundingFolder(const std::filesystem::path& folder);
    // Writes the register, which makes the mesh. Call it when all else is there.
    void finish(const Register& known) const;

private:
    std::filesystem::path mark_;
    RegisterLock lock_;
};

}  // namespace emberline
