#include "core/ip/greeting.h"

#include <ranges>

#include "core/base/formats.h"
#include "core/base/two_way.h"
#include "core/port/crypto.h"

namespace emberline::ip {

namespace {

using namespace two_way;

constexpr std::uint64_t magic = 0x4c424d45;  // "EMBL"
constexpr unsigned magic_bits = 32;
constexpr unsigned version_bits = 8;
constexpr unsigned key_number_bits = 8 * sizeof(KeyNumber);
constexpr std::size_t keys_max = 32;

void code_greeting(auto& io, auto& greeting) {
    check(io, bits(io, magic, magic_bits) == magic);
    check(io, bits(io, wire_format_version, version_bits) == wire_format_version);
    bits(io, greeting.mesh, mesh_bits);
    bits(io, greeting.node, node_bits);
    list(io, greeting.keys, {.most = keys_max, .least = 1},
         [&](auto& key) { bits(io, key, key_number_bits); });
    number(io, greeting.view);
    number(io, greeting.history);
    code_question(io, greeting.question);
    blob(io, greeting.history_call);
    blob(io, greeting.letter);
    flag(io, greeting.order_works);
    maybe(io, greeting.wrap, [&](auto& wrap) { code_offered_wrap(io, wrap); });
}

}  // namespace

Greeting greeting_of(const NodeConfig& config, const KeyFeed& keys, ViewNumber view) {
    const auto numbers = keys.keys() | std::views::keys | std::views::take(keys_max);
    Greeting greeting{config.mesh, config.id, {}, {}, view, keys.order_works(), keys.history()};
    std::ranges::copy(numbers, std::back_inserter(greeting.keys));
    return greeting;
}

Bytes encode_greeting(const Greeting& greeting) {
    BitWriter out;
    code_greeting(out, greeting);
    return std::move(out).take();
}

std::optional<Greeting> decode_greeting(ByteView bytes) {
    BitReader in{bytes};
    Greeting greeting;
    code_greeting(in, greeting);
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
    return common == newest_first.end() || ours.history != theirs.history ? std::nullopt
                                                                          : std::optional{*common};
}

void hear_refused(Instant now, KeyFeed& keys, NodeId self, const Greeting& theirs, bool has_dialled) {
    if (theirs.history != keys.history()) {
        return;
    }
    const KeyNumber key = theirs.keys.front();
    if (theirs.order_works) {
        keys.hear_of_working_key(now, key);
    }
    if (theirs.wrap) {
        keys.hear_answer(
            now, {key, {{self, *theirs.wrap}}, theirs.view, theirs.order_works, short_name(theirs.history)});
        return;
    }
    // Anybody can call a listener, so a caller's bare word does not alarm it.
    if (has_dialled && key > keys.number() && !keys.keys().contains(key)) {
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
