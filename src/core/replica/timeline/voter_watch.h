#pragma once

#include "core/replica/timeline/timeline.h"
#include "core/replica/timeline/width.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// Notices voters that have stopped confirming. A transport hurries only the watermarks that make a majority,
// and the rest ride with later messages, so a voter is judged on one message only after others have followed
// it.
class VoterWatch {
public:
    explicit VoterWatch(const Width& width) : width_(width) {}

    void update(Instant now, const Timeline& timeline) {
        if (probes_.empty() || (timeline.last_ordered() > std::max(probes_.back().stamp, start_) &&
                                now >= probes_.back().at + probe_gap())) {
            add_probe(now, timeline);
        }
    }
    // The transport collects watermarks, so news of the spare voters comes only with a much later message.
    void set_collected(bool is_collected) { is_collected_ = is_collected; }
    // `left_out` count as lost until they confirm something.
    void start_view(const View& before, const View& view, VoterSet left_out);
    [[nodiscard]] VoterSet lost(Timers& timers, const Watermarks& watermarks) const;
    // Those, and the ones that may only be trailing.
    [[nodiscard]] VoterSet late(Timers& timers, const Watermarks& watermarks) const;

private:
    struct Probe {
        Stamp stamp = 0;
        std::uint64_t messages = 0;
        Instant at;
    };

    // Longer than a transport holds back the news of stability to save airtime.
    static constexpr Duration usual_probe_gap = std::chrono::seconds{5};

    [[nodiscard]] Duration probe_gap() const { return usual_probe_gap + 2 * width_.stretch(); }
    // A new view sets every watermark to its start, which says nothing of whether the voter lives.
    [[nodiscard]] Stamp confirmed(const Watermarks& watermarks, std::size_t voter_index) const;
    [[nodiscard]] VoterSet behind(const Watermarks& watermarks, Stamp owed) const;
    [[nodiscard]] VoterSet never_returned(const Watermarks& watermarks) const;
    void add_probe(Instant now, const Timeline& timeline);

    const Width& width_;
    std::vector<Probe> probes_;                  // the oldest first
    std::array<Stamp, voters_max> confirmed_{};  // at the last probe
    Stamp start_ = 0;
    bool is_collected_ = false;
    VoterSet were_behind_ = 0;
    VoterSet left_out_ = 0;
    Instant trailing_until_ = Instant::min();
};

}  // namespace emberline::ordering
