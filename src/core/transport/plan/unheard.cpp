#include "core/transport/plan/unheard.h"

#include <cmath>
#include <queue>

#include "core/transport/mac/signal.h"
#include "core/transport/mac/slot_spread.h"

namespace emberline {

namespace {

// The law is fitted between these. Fainter links are often missed, and stronger ones are rare by design.
constexpr float low_db = 9;
constexpr float high_db = 14;
constexpr float exponent_min = 2.2F;
constexpr float exponent_max = 5;
constexpr float faint_share_min = 0.05F;  // of the links, under low_db

// The order is a guess, so the first of it are weaker on average than the strongest truly are.
constexpr float gain_max = 0.65F * FieldModel::capture;
constexpr float guess_doubt = 0.6F;
constexpr float sturdy_db = 16;
constexpr float frailty_per_db = 0.025F;

constexpr float usual_duty = 2.F / cycle_slots;
// Fainter or further senders are many, so their sum varies little, and counts as din.
constexpr float path_gain_min = 0.25F;
constexpr std::size_t paths_max = 72;
constexpr int quiet_slots_each_way = 4;

float links_over(const FieldModel& field, std::span<const int> links, float decibels) {
    return static_cast<float>(std::ranges::count_if(
        links, [&, least = power_of(decibels)](int link) { return field.links[link].gain >= least; }));
}

// The gains of the senders that one listener cannot read, strongest first.
class RankLaw {
public:
    RankLaw(const FieldModel& field, int listener) : slope_(field.path_loss_exponent / 2) {
        // A single node's count of links is mostly chance.
        const std::vector<int>& links = field.nodes[listener].links_in;
        float strong = links_over(field, links, low_db);
        for (const int link : links) {
            strong += links_over(field, field.nodes[field.links[link].from].links_in, low_db);
        }
        strong = std::max(1.F, strong / static_cast<float>(1 + links.size()));
        readable_ = strong * std::pow(power_of(low_db) / FieldModel::capture, 1 / slope_);
    }

    [[nodiscard]] float gain(std::size_t rank) const {
        return std::min(gain_max,
                        FieldModel::capture * std::pow(1 + static_cast<float>(rank) / readable_, -slope_));
    }

private:
    float slope_;
    float readable_ = 0;
};

// Up to `count` nodes that have no link to the listener, nearest first.
std::vector<int> nearest_unheard(const FieldModel& field, int listener, std::size_t count) {
    std::vector<bool> is_heard(field.nodes.size());
    is_heard[listener] = true;
    for (const int link : field.nodes[listener].links_in) {
        is_heard[field.links[link].from] = true;
    }
    std::vector<float> distances(field.nodes.size(), INFINITY);
    std::priority_queue<std::pair<float, int>, std::vector<std::pair<float, int>>, std::greater<>> open;
    open.emplace(distances[listener] = 0, listener);
    std::vector<int> nearest;
    while (!open.empty() && nearest.size() < count) {
        const auto [distance, node] = open.top();
        open.pop();
        if (distance > distances[node]) {
            continue;
        }
        if (!is_heard[node]) {
            nearest.push_back(node);
        }
        for (const int index : field.nodes[node].links_in) {
            const FieldModel::Link& link = field.links[index];
            const float further = distance + std::pow(link.gain, -1 / field.path_loss_exponent);
            if (further < distances[link.from]) {
                open.emplace(distances[link.from] = further, link.from);
            }
        }
    }
    return nearest;
}

void keep_quiet_for(const FieldModel::Link& link, SlotSet slots, FieldModel& field) {
    const RankLaw law{field, link.to};
    std::vector<int> hushed = nearest_unheard(field, link.to, field.nodes.size());
    // The furthest may go on sending, while they take under half of what the link can spare.
    float spare = (link.gain / FieldModel::capture - 1) / 2;
    while (!hushed.empty() && (spare -= usual_duty * law.gain(hushed.size())) > 0) {
        hushed.pop_back();
    }
    for (const int heard : field.nodes[link.to].links_in) {
        hushed.push_back(field.links[heard].from);
    }
    hushed.push_back(link.to);
    for (const int node : hushed) {
        field.nodes[node].barred |= slots;
    }
    field.nodes[link.from].fixed |= slots;
    field.nodes[link.to].quiet |= slots;
}

}  // namespace

void add_unheard_senders(FieldModel& field) {
    float over_low = 0;
    float over_high = 0;
    for (const FieldModel::Node& node : field.nodes) {
        over_low += links_over(field, node.links_in, low_db);
        over_high += links_over(field, node.links_in, high_db);
    }
    if (over_low >= (1 - faint_share_min) * static_cast<float>(field.links.size())) {
        return;
    }
    const float decades = std::log10((over_low + 2) / (over_high + 1));
    field.path_loss_exponent = std::clamp(2 * (high_db - low_db) / 10 / decades, exponent_min, exponent_max);
    field.doubt = guess_doubt;
    for (FieldModel::Link& link : field.links) {
        // A small error spoils a faint link, and so does a console that drives past far off.
        link.delivery *= std::clamp(1 - frailty_per_db * (sturdy_db - 10 * std::log10(link.gain)), 0.4F, 1.F);
    }
    for (int listener = 0; listener < field.size(); ++listener) {
        const RankLaw law{field, listener};
        const std::vector<int> nearest = nearest_unheard(field, listener, paths_max);
        const std::size_t unheard = field.nodes.size() - 1 - field.nodes[listener].links_in.size();
        for (std::size_t rank = 1; rank <= unheard; ++rank) {
            if (const float gain = law.gain(rank); rank <= nearest.size() && gain >= path_gain_min) {
                field.nodes[nearest[rank - 1]].paths.push_back({listener, gain});
            } else {
                field.nodes[listener].din += usual_duty * gain;
            }
        }
    }
}

void keep_quiet_around(const FieldModel::Link& link, FieldModel& field) {
    std::array<SlotSet, 2> ways{};
    for (int place = 0; place < 2 * quiet_slots_each_way; ++place) {
        ways.at(place % 2) |= spread_slot(place);
    }
    keep_quiet_for(link, ways[0], field);
    keep_quiet_for(field.links[link.back], ways[1], field);
}

}  // namespace emberline
