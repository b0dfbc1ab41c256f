#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

// How settled a node is. A new one tries schedules freely. After that, every change must earn the hellos that
// it costs. A node that boots where it was before is settled at once, and one that finds itself among
// strangers settles again.
class Settling {
public:
    Settling(Instant now, const std::optional<Hello>& saved);

    struct Air {
        bool in_service = false;  // commands flow, so hellos cost airtime and budget
        bool heavy = false;
        bool sparse = false;
    };
    void tend(Instant now, const Neighbours& neighbours, Air air, bool mobile);
    // A fixed node that it did not know, over a strong link.
    void note_stranger() { strangers_ += 1; }

    [[nodiscard]] bool is_over() const { return progress_ >= 1; }
    [[nodiscard]] float progress() const { return progress_; }
    // Whether a fair schedule soon beats a good one later.
    [[nodiscard]] bool is_hurried() const { return hurried_; }
    // Whether it is settling again, among neighbours that may not be.
    [[nodiscard]] bool is_restless() const { return restless_; }
    // Whether it booted with a saved schedule, and has yet to check that it is where it was.
    [[nodiscard]] bool is_resuming() const { return resuming_; }
    // A schedule that has served is not given up on the word of lists that are still filling.
    [[nodiscard]] bool holds_schedule(Instant now) const { return now < held_until_; }
    [[nodiscard]] Duration uptime(Instant now) const { return now - booted_; }

private:
    void resume(Instant now, const Neighbours& neighbours, bool mobile);

    Instant booted_;
    Instant tended_;
    Instant held_until_;
    float progress_;
    float strangers_ = 0;  // first heard lately
    bool resuming_;
    bool resumed_ = false;
    bool restless_ = false;
    bool hurried_ = false;
};

}  // namespace emberline
