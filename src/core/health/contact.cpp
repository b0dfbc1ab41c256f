#include "core/health/contact.h"

#include <utility>

#include "core/base/deadline.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// A console says hello about this often anyway, so its first probe seldom costs a frame.
constexpr Duration probe_after = 9s;
constexpr Duration ride_after = 7s;  // a hello that is leaving anyway takes the probe along
// A probe and its answer both arrive half the time, so even a lone link seldom fails all the quick tries.
constexpr Duration try_gap = 400ms;
constexpr std::size_t quick_tries = 14;
constexpr Duration slow_try_gap = 3s;

// Answers that left at once would collide.
constexpr Duration answer_delay_max = 300ms;
// A hello that found the carrier busy is said again within this, and must still carry its answers.
constexpr Duration answer_lifetime = 1s;
constexpr std::size_t answers_max = 4;     // in one hello
constexpr std::size_t answers_enough = 5;  // a crowd is larger than any console can count

constexpr std::size_t voices_max = 32;
// It wants a third of the voices that it knows, and no more than this.
constexpr std::size_t voices_wanted_max = 3;
constexpr Duration voice_memory = 100s;  // nearly three of a relay's hellos
constexpr Duration voice_fresh = 3s;
constexpr Duration deafness = 60s;

}  // namespace

void Contact::put_first(std::vector<Heard>& list, Heard heard, std::size_t size_max) {
    std::erase_if(list, [&](const Heard& earlier) { return earlier.node == heard.node; });
    list.resize(std::min(list.size(), size_max - 1));
    list.insert(list.begin(), heard);
}

std::size_t Contact::voices_since(Instant moment) const {
    return std::ranges::count_if(voices_, [&](const Heard& voice) { return voice.at >= moment; });
}

void Contact::set_probing(Instant now, bool probing) {
    if (!std::exchange(probing_, probing)) {
        good_at_ = now;
    }
}

// Only the mesh can show that the silent voices are not needed, or an island would soon pass for it.
void Contact::on_heard_by_mesh(Instant now, Instant heard) {
    answered_at_ = std::max(answered_at_, heard);
    if (heard > good_at_ + probe_after + voice_fresh / 2 && tries_ > 0) {
        voices_.resize(voices_since(good_at_));
        voices_wanted_ = 1;
    }
    confirm(now, heard);
}

void Contact::confirm(Instant now, Instant good) {
    good_at_ = std::max(good_at_, good);
    if (now < good + ride_after) {
        tries_ = 0;
        voices_wanted_ = std::clamp(voices_since(now - voice_memory) / 3, voices_wanted_, voices_wanted_max);
    }
}

// One neighbour in this many should answer: two for each voice that it lacks, and more with every try.
std::size_t Contact::odds(Instant now) const {
    const std::size_t lacking =
        voices_wanted_ - std::min(voices_since(now - voice_fresh), voices_wanted_ - 1);
    return std::max<std::size_t>(voices_since(now - voice_memory) / (2 * lacking + tries_), 1);
}

void Contact::write(Instant now, BitWriter& out) {
    const bool probes = probing_ && now >= good_at_ + ride_after;
    out.number(probes ? odds(now) : 0);
    if (probes) {
        tries_ = std::min(tries_ + 1, quick_tries);
        probed_at_ = now;
    }
    std::erase_if(probes_, [&](const Heard& probe) { return now - probe.at > answer_lifetime; });
    out.number(probes_.size());
    for (const Heard& probe : probes_) {
        out.bits(static_cast<std::uint64_t>(probe.node), node_bits);
    }
    answer_due_.reset();
}

void Contact::hear_answers(Instant now, BitReader& in) {
    for (auto left = in.number_up_to(answers_max); left > 0; --left) {
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        if (console == self_) {
            answered_at_ = now;
        } else if (probes_.size() == 1 && probes_.front().node == console &&
                   ++answers_overheard_ == answers_enough) {
            answer_due_.reset();
        }
    }
}

void Contact::hear(Instant now, NodeId sender, BitReader& in) {
    put_first(voices_, {sender, now}, voices_max);
    if (const std::uint64_t their_odds = in.number(); their_odds > 0 && random_.below(their_odds) == 0) {
        put_first(probes_, {sender, now}, answers_max);
        answer_due_ = earliest({answer_due_, now + random_.between({}, answer_delay_max)});
        answers_overheard_ = 0;
    }
    hear_answers(now, in);
    if (probing_ && voices_.size() >= voices_wanted_) {
        confirm(now, std::min(answered_at_, voices_[voices_wanted_ - 1].at));
    }
}

std::optional<Instant> Contact::hello_due() const {
    if (!probing_ || voices_.empty()) {
        return answer_due_;
    }
    const Duration gap = tries_ < quick_tries ? try_gap : slow_try_gap;
    return earliest({answer_due_, std::max(good_at_ + probe_after, probed_at_ + gap)});
}

Contact::Finding Contact::finding(Instant now, Duration patience) const {
    if (!probing_ || now < good_at_ + patience) {
        return Finding::good;
    }
    if (answered_at_ > std::max(good_at_ + probe_after, now - deafness)) {
        return Finding::islanded;
    }
    const bool hears = voices_since(std::max(good_at_ + probe_after, now - deafness)) > 0;
    return hears ? Finding::unheard : Finding::cut_off;
}

}  // namespace emberline
