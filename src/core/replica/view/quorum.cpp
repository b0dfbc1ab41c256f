#include "core/replica/view/quorum.h"

namespace emberline::ordering {

namespace {
// Each old disk tolerated costs one voter that may be absent after a field-wide power cut.
constexpr std::size_t old_disks_at_least = 2;
}  // namespace

void Quorum::add(Memory memory) {
    ++answers_;
    restarted_ += memory == Memory::named ? 0 : 1;
    blank_ += memory == Memory::blank ? 1 : 0;
}

// An answer from an old disk may hide an earlier one, so each old disk tolerated asks for one answer more.
int Quorum::lacking() const {
    const auto short_of = [](std::size_t needed, std::size_t present) {
        return needed > present ? static_cast<int>(needed - present) : 0;
    };
    const std::size_t minority = voters_ - majority();
    std::size_t old_disks = std::min(old_disks_at_least, minority);
    // One more is tolerated, unless that would leave no voter to spare. Founders confirm nothing, so their
    // quorums need only meet each other, and these overlap in five as it is.
    if (!is_founding_ && old_disks + 1 < minority) {
        ++old_disks;
    }
    return std::min(
        short_of(majority(), answers_ - restarted_),
        std::max(short_of(majority() + old_disks, answers_), short_of(majority(), answers_ - blank_)));
}

int Quorum::spare() const {
    if (const int lack = lacking(); lack > 0) {
        return -lack;
    }
    const std::size_t named = answers_ - restarted_;
    std::size_t fatal = answers_;
    for (std::size_t named_lost = 0; named_lost <= named; ++named_lost) {
        // A restarted voter with its disk is worth at least as much as a blank one.
        Quorum rest = *this;
        rest.answers_ -= named_lost;
        while (rest.is_reached() && rest.restarted_ > 0) {
            --rest.answers_;
            rest.blank_ = std::min(rest.blank_, --rest.restarted_);
        }
        if (!rest.is_reached()) {
            fatal = std::min(fatal, answers_ - rest.answers_);
        }
    }
    return static_cast<int>(fatal) - 1;
}

}  // namespace emberline::ordering
