#pragma once

#include <optional>

#include "core/base/bits.h"
#include "core/base/random.h"

namespace emberline {

// Tells a console within seconds that it is cut off or unheard, where no traffic would show it.
//
// While the commit point moves, that shows that the sources are heard. Otherwise a console's hello is a
// probe, and a few neighbours, chosen by lot, name it in theirs. It wants to hear several voices, so that it
// also notices when it is cut off along with a neighbour or two.
class Contact {
public:
    enum class Finding : std::uint8_t {
        good,
        cut_off,   // it hears nobody
        unheard,   // it hears others, and none answers
        islanded,  // few answer, of the many that it had
    };

    Contact(NodeId self, Seed seed, Instant now)
        : self_(self), random_(seed), good_at_(now), probed_at_(now), answered_at_(now) {}

    // Relays, and consoles that have signed off, only answer.
    void set_probing(Instant now, bool probing);
    void on_heard_by_mesh(Instant now, Instant heard);

    void write(Instant now, BitWriter& out);
    void hear(Instant now, NodeId sender, BitReader& in);
    [[nodiscard]] std::optional<Instant> hello_due() const;

    // What it finds once contact has not been good for `patience`.
    [[nodiscard]] Finding finding(Instant now, Duration patience) const;
    [[nodiscard]] Instant good_at() const { return good_at_; }
    [[nodiscard]] std::size_t voices_since(Instant moment) const;

private:
    struct Heard {
        NodeId node{};
        Instant at;
    };

    static void put_first(std::vector<Heard>& list, Heard heard, std::size_t size_max);
    void confirm(Instant now, Instant good);
    void hear_answers(Instant now, BitReader& in);
    [[nodiscard]] std::size_t odds(Instant now) const;

    NodeId self_;
    Random random_;
    bool probing_ = false;
    std::vector<Heard> voices_;  // the latest first
    std::size_t voices_wanted_ = 1;
    std::size_t tries_ = 0;  // since contact was last good
    Instant good_at_;
    Instant probed_at_;
    Instant answered_at_;

    std::vector<Heard> probes_;  // those to answer
    std::optional<Instant> answer_due_;
    std::size_t answers_overheard_ = 0;
};

}  // namespace emberline
