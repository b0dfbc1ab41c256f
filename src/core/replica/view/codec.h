// The bytes of ordering's records, on disk and in notices. Each type has a write() and a read().
#pragma once

#include "core/replica/command_id.h"
#include "core/replica/message.h"
#include "core/replica/view/view.h"

namespace emberline::ordering {

// A control message is a plan, or else a pulse.
struct Plan {
    ViewNumber view = 0;
    Change change;
};

void write(BitWriter& out, std::uint64_t number);
void write(BitWriter& out, Stamp stamp);
void write(BitWriter& out, ViewNumber number);
void write(BitWriter& out, NodeId node);
void write(BitWriter& out, BootId boot);
void write(BitWriter& out, const CommandId& id);
void write(BitWriter& out, const Tally& tally);
void write(BitWriter& out, const Message& message);
void write(BitWriter& out, const Member& member);
void write(BitWriter& out, const Source& source);
void write(BitWriter& out, const View& view);
void write(BitWriter& out, const Seating& seating);
void write(BitWriter& out, const Change& change);
void write(BitWriter& out, const Decision& decision);
void write(BitWriter& out, const Plan& plan);

void read(BitReader& in, std::uint64_t& number);
void read(BitReader& in, Stamp& stamp);
void read(BitReader& in, ViewNumber& number);
void read(BitReader& in, NodeId& node);
void read(BitReader& in, BootId& boot);
void read(BitReader& in, CommandId& id);
void read(BitReader& in, Tally& tally);
void read(BitReader& in, Message& message);
void read(BitReader& in, Member& member);
void read(BitReader& in, Source& source);
void read(BitReader& in, View& view);
void read(BitReader& in, Seating& seating);
void read(BitReader& in, Change& change);
void read(BitReader& in, Decision& decision);
void read(BitReader& in, Plan& plan);

void write_source_set(BitWriter& out, SourceSet sources);
[[nodiscard]] SourceSet read_source_set(BitReader& in);

template <class T>
void write(BitWriter& out, const std::optional<T>& value) {
    out.flag(value.has_value());
    if (value) {
        write(out, *value);
    }
}

template <class T>
void read(BitReader& in, std::optional<T>& value) {
    if (in.flag()) {
        read(in, value.emplace());
    }
}

template <class T>
void write(BitWriter& out, const std::vector<T>& list) {
    out.number(list.size());
    for (const T& item : list) {
        write(out, item);
    }
}

template <class T>
void read(BitReader& in, std::vector<T>& list, std::size_t size_max = consoles_max) {
    list.resize(in.number_up_to(size_max));
    for (T& item : list) {
        read(in, item);
    }
}

template <class... T>
void write_all(BitWriter& out, const T&... values) {
    (write(out, values), ...);
}

template <class... T>
void read_all(BitReader& in, T&... values) {
    (read(in, values), ...);
}

template <class... T>
[[nodiscard]] Bytes encode(const T&... values) {
    BitWriter out;
    write_all(out, values...);
    return std::move(out).take();
}

template <class T>
[[nodiscard]] std::optional<T> decode(ByteView bytes) {
    BitReader in{bytes};
    T value{};
    read(in, value);
    return in.ok() ? std::optional{std::move(value)} : std::nullopt;
}

}  // namespace emberline::ordering
