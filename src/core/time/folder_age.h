#pragma once

#include "core/clock/clock_name.h"
#include "core/clock/pace.h"
#include "core/entry/entry.h"

namespace emberline {

// The stamps that one clock may have made so far, and what it read when this boot began.
struct Era {
    struct Bounds {
        Stamp least = 0;
        Stamp most = 0;
    };

    ClockName clock{};
    Stamp first = 0;
    Stamp last = 0;
    bool is_open = false;  // it reaches to the commit point
    std::optional<Bounds> at_boot;
};

// How old this node's data folder was, at the least, when each stamp was made. It keeps what each clock read
// at the installation, so its answers outlast restarts and the ledger's memory.
class FolderAge {
public:
    // No entry with a later stamp than `installed` was stamped before the folder began.
    explicit FolderAge(Stamp installed) : installed_(installed) {}
    // Nothing if the record has no date. `commit_point` is the one that was saved with it.
    [[nodiscard]] static std::optional<FolderAge> read(ByteView record, Stamp commit_point, Pace pace);
    [[nodiscard]] Bytes record() const;

    // Call it whenever the commit point has moved. True if the record has changed.
    bool follow(std::span<const Era> eras);
    // So that the time also counts in which the order stands. True ever more rarely: the record is then due.
    bool note_uptime(Duration uptime);

    [[nodiscard]] Stamp installed() const { return installed_; }
    [[nodiscard]] Stamp age_min() const { return age_at_boot_ + surely_passed(uptime_ / stamp_tick); }
    [[nodiscard]] bool may_follow_submission(const Entry& entry, Pace pace) const;

private:
    struct Span {
        ClockName clock{};
        Stamp first = 0;
        Stamp last = 0;
        bool is_open = false;
        std::optional<Stamp> origin;  // what its clock read at the installation, at most

        [[nodiscard]] Stamp final_age() const;
    };

    [[nodiscard]] Stamp age_at(Stamp stamp, Stamp lead) const;
    // That time is on the clock that made the stamp.
    [[nodiscard]] bool began_before(Stamp time, Stamp stamp) const;
    bool note(const Era& era);
    void thin_out(std::span<const Era> eras);
    void read_spans(BitReader& in, Stamp commit_point);
    void read_leaps(BitReader& in, Stamp commit_point, Pace pace);

    Stamp installed_;
    Stamp age_at_boot_ = 0;
    Stamp age_saved_ = 0;
    Duration uptime_{};
    std::vector<Span> spans_;
};

}  // namespace emberline
