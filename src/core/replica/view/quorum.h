// How many answers are enough, when any restarted voter may have an old disk: docs/maintainers/ordering.md.
#pragma once

#include "core/replica/view/ballot.h"

namespace emberline::ordering {

// Counts answers, one from each voter.
class Quorum {
public:
    explicit Quorum(std::size_t voters, bool is_founding = false)
        : voters_(voters), is_founding_(is_founding) {}
    explicit Quorum(const View& view) : Quorum(view.voters.size(), view.number == 0) {}
    void add(Memory memory);
    // An order to go on says that these answers are all that there will be. It takes a majority with
    // their disks, which meets every other quorum.
    void waive() { is_waived_ = answers_ - blank_ >= majority(); }

    [[nodiscard]] bool is_reached() const { return is_waived_ || needs_no_waiver(); }
    [[nodiscard]] bool needs_no_waiver() const { return lacking() == 0; }
    // How many of these voters could be lost, whichever they are. Below zero, how many more must answer.
    [[nodiscard]] int spare() const;
    // Some have restarted, and too few others have answered to vouch for all that was ever
    // stable.
    [[nodiscard]] bool rests_on_disks() const { return restarted_ > 0 && !has_named_majority(); }
    [[nodiscard]] bool has_named_majority() const { return answers_ - restarted_ >= majority(); }
    [[nodiscard]] std::size_t answers() const { return answers_; }

private:
    [[nodiscard]] std::size_t majority() const { return voters_ / 2 + 1; }
    [[nodiscard]] int lacking() const;

    std::size_t voters_;
    bool is_founding_;
    std::size_t answers_ = 0;
    std::size_t restarted_ = 0;  // the blank ones included
    std::size_t blank_ = 0;
    bool is_waived_ = false;
};

}  // namespace emberline::ordering
