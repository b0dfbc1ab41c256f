#pragma once

#include "store/files.h"
#include "store/seal.h"

namespace emberline {

// Whether a database with this seal has had a copy in both places. Earlier formats never synced theirs.
[[nodiscard]] bool promises_copy(const Seal& saved);

// The seal's copy beside the database. It has two places, a sector apart, and writes them in turn, so that a
// power cut tears at most a seal whose commit nobody was told of.
class SealFile {
public:
    explicit SealFile(std::filesystem::path path);  // reads it, if it exists

    [[nodiscard]] const std::optional<Seal>& newest() const { return newest_; }
    // A place that was in use could not be read, and may have held a later seal than the database's.
    [[nodiscard]] bool may_hide_more_than(const Seal& saved) const;
    // It lacks that seal, or a place. It must be saved before the next commit.
    [[nodiscard]] bool is_behind(const Seal& saved) const;
    // Returns once it is synced. Throws std::system_error.
    void save(const Seal& seal);
    // Without the sync. The last seal that was saved stays in the other place.
    void write(const Seal& seal);

private:
    std::filesystem::path path_;
    std::optional<File> file_;
    std::optional<Seal> newest_;
    std::size_t next_place_ = 0;
    bool lacks_a_place_ = false;
    bool is_listed_ = false;  // its name in the folder is synced
};

}  // namespace emberline
