#pragma once

#include "store/files.h"

namespace emberline {

// Holds the folder of a new mesh while its bundles are written. What an interrupted run left there is
// removed: that mesh was never registered, and the next has another key. Any other content throws InputError.
class FoundingFolder {
public:
    explicit FoundingFolder(const std::filesystem::path& folder);
    void finish() const;  // once the register is written

private:
    std::filesystem::path mark_;
    File lock_;
};

}  // namespace emberline
