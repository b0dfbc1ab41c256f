#include "core/ip/greeting.h"

#include <ranges>

#include "core/base/bits.h"
#include "core/base/formats.h"
#include "core/replica/order/watermarks.h"
#include "core/service/proof/crypto.h"

namespace emberline::ip {

namespace {

constexpr std::uint64_t magic = 0x4c424d45;  // "EMBL"
constexpr unsigned magic_bits = 32;
constexpr unsigned version_bits = 8;
constexpr unsigned key_number_bits = 8 * sizeof(KeyNumber);
constexpr std::size_t keys_max = 32;

}  // namespace

Greeting greeting_of(const NodeConfig& config, const KeyFeed& keys, ViewNumber view) {
    const auto numbers = keys.keys() | std::views::keys | std::views::take(keys_max);
    Greeting greeting{config.mesh,           config.id,         {}, {}, view, config.orders.own_since,
                      keys.knows_of_split(), keys.order_works()};
    std::ranges::copy(numbers, std::back_inserter(greeting.keys));
    return greeting;
}

Bytes encode_greeting(const Greeting& greeting) {
    BitWriter out;
    out.bits(magic, magic_bits);
    out.bits(wire_format_version, version_bits);
    out.bits(static_cast<std::uint64_t>(greeting.mesh), mesh_bits);
    out.bits(static_cast<std::uint64_t>(greeting.node), node_bits);
    out.number(greeting.keys.size() - 1);
    std::ranges::for_each(greeting.keys, [&](KeyNumber key) { out.bits(key, key_number_bits); });
    out.number(greeting.view);
    out.number(greeting.own_since);
    out.flag(greeting.knows_of_split);
    out.flag(greeting.order_works);
    out.flag(greeting.wrap.has_value());
    if (greeting.wrap) {
        write_offered_wrap(out, *greeting.wrap);
    }
    return std::move(out).take();
}

std::optional<Greeting> decode_greeting(ByteView bytes) {
    BitReader in{bytes};
    if (in.bits(magic_bits) != magic || in.bits(version_bits) != wire_format_version) {
        return std::nullopt;
    }
    Greeting greeting{MeshId{in.bits(mesh_bits)}, static_cast<NodeId>(in.bits(node_bits))};
    greeting.keys.resize(1 + in.number_up_to(keys_max - 1));
    std::ranges::generate(greeting.keys, [&] { return static_cast<KeyNumber>(in.bits(key_number_bits)); });
    greeting.view = static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0}));
    greeting.own_since = static_cast<AdminNumber>(in.number_up_to(~AdminNumber{0}));
    greeting.knows_of_split = in.flag();
    greeting.order_works = in.flag();
    if (in.flag()) {
        greeting.wrap = read_offered_wrap(in);
    }
    const bool is_sound =
        in.ok() && in.bits_left() < 8 && greeting.node != no_node && std::ranges::is_sorted(greeting.keys);
    return is_sound ? std::optional{std::move(greeting)} : std::nullopt;
}

std::optional<std::string_view> obstacle(const Greeting& ours, const Greeting& theirs) {
    if (theirs.mesh != ours.mesh) {
        return "it belongs to another mesh";
    }
    if (theirs.node == ours.node) {
        return "it has this node's own id";
    }
    return std::nullopt;
}

std::optional<KeyNumber> common_key(const Greeting& ours, const Greeting& theirs) {
    const auto newest_first = ours.keys | std::views::reverse;
    const auto common = std::ranges::find_first_of(newest_first, theirs.keys);
    return common == newest_first.end() ? std::nullopt : std::optional{*common};
}

void hear_refused(Instant now, KeyFeed& keys, NodeId self, ViewNumber view, const Greeting& theirs,
                  bool has_dialled) {
    const KeyNumber key = theirs.keys.front();
    const bool is_apart = are_of_two_histories(theirs.view, view);
    keys.hear_call(now, {.node = theirs.node,
                         .own_since = theirs.own_since,
                         .view = theirs.view,
                         .key = key,
                         .knows_of_split = theirs.knows_of_split,
                         .order_works = theirs.order_works});
    if (theirs.wrap) {
        keys.hear_answer(now, {key, {{self, *theirs.wrap}}, theirs.view, theirs.order_works});
        return;
    }
    // Anybody can call a listener, so within one history a caller's bare word does not alarm it.
    if ((has_dialled || is_apart) && key > keys.number() && !keys.keys().contains(key) &&
        !keys.doubts_keys_of(now, theirs.view)) {
        keys.hear_of_later_key(now);
    }
}

SharedKey shared_key(const MeshKey& key, const Greeting& dialler, const Greeting& listener) {
    BitWriter greetings;
    greetings.blob(encode_greeting(dialler));
    greetings.blob(encode_greeting(listener));
    return derive_key<SharedKey>(key, "ip link", greetings.bytes());
}

}  // namespace emberline::ip
