#pragma once

#include "core/port/disk.h"

namespace emberline {

void add_changes(WriteBatch& earlier, const WriteBatch& later);

// The batches that are saved, but not yet in the tables. A batch changes rows on half a dozen sectors, and a
// card writes each of those whole. So small ones are appended to one row of a fixed size, a sector at a time,
// and some dozens are then folded into the tables at once.
class Tail {
public:
    static constexpr std::size_t capacity = 48'000;

    // What is to be appended for that commit. Nothing if there is no room.
    [[nodiscard]] std::optional<Bytes> frame_of(const WriteBatch& batch, std::uint64_t commit) const;
    // Takes in the first frame of `frames`, and gives its batch. Nothing unless it is whole, and that
    // commit's.
    std::optional<WriteBatch> take(ByteView frames, std::uint64_t commit);
    // For a database that has lost its seal: the commit that the frames follow, if they reach `last`.
    [[nodiscard]] static std::optional<std::uint64_t> commit_before(ByteView frames, std::uint64_t last);

    [[nodiscard]] const WriteBatch& changes() const { return changes_; }  // of all its batches together
    [[nodiscard]] std::size_t bytes() const { return bytes_; }
    [[nodiscard]] std::uint64_t commits() const { return commits_; }

private:
    [[nodiscard]] ByteView last_value(const std::string& key) const;

    WriteBatch changes_;
    std::size_t bytes_ = 0;
    std::uint64_t commits_ = 0;
};

}  // namespace emberline
