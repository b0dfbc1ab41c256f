#pragma once

#include "store/files.h"
#include "store/seal.h"

namespace emberline {

// The seal's copy beside the database. It has two places, a sector apart, and writes them in turn, so that a
// power cut tears at most a seal whose commit nobody was told of.
class SealFile {
public:
    explicit SealFile(std::filesystem::path path);  // reads it, if it exists

    [[nodiscard]] const std::optional<Seal>& newest() const { return newest_; }
    // Both places were in use, and neither can be read, so nothing shows what the database must contain.
    [[nodiscard]] bool is_ruined() const { return is_ruined_; }
    // Returns once it is synced. Throws std::system_error.
    void save(const Seal& seal);
    // Without the sync. The last seal that was saved stays in the other place.
    void write(const Seal& seal);

private:
    std::filesystem::path path_;
    std::optional<File> file_;
    std::optional<Seal> newest_;
    std::size_t next_place_ = 0;
    bool is_ruined_ = false;
    bool is_listed_ = false;  // its name in the folder is synced
};

}  // namespace emberline
