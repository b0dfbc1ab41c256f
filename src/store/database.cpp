#include "store/database.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "core/base/require.h"
#include "store/checksum.h"
#include "store/files.h"
#include "store/tail.h"

namespace emberline {
namespace {

// The seal shares the records' table, and so usually their page: one page less to write at each commit.
constexpr std::string_view seal_key;

// A commit writes each 4 KiB sector that it touches whole, and pads the log to the next, so small pages spare
// the flash. The cache and the write-ahead log are small because hundreds of nodes may share a machine.
constexpr const char* settings =
    "PRAGMA page_size = 1024; PRAGMA synchronous = FULL; PRAGMA cache_size = -128;"
    "PRAGMA journal_size_limit = 2097152; PRAGMA cell_size_check = ON; PRAGMA secure_delete = OFF";
constexpr int journal_pages_max = 950;
// A node asks for haste only so many times in a row, so this is reached only under a flood.
constexpr int hurried_journal_pages_max = 16 * journal_pages_max;
constexpr const char* schema =
    "CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;"
    "CREATE TABLE IF NOT EXISTS entries (place INTEGER PRIMARY KEY, value BLOB);"
    "CREATE TABLE IF NOT EXISTS strays (place INTEGER PRIMARY KEY, value BLOB);"
    "CREATE TABLE IF NOT EXISTS tail (place INTEGER PRIMARY KEY, value BLOB)";

// Gives what `read` gives, or nothing if it keeps meeting damage.
template <typename Read>
std::invoke_result_t<Read> unless_damaged(const Read& read) {
    for (int tries = read_tries; tries > 0; --tries) {
        try {
            return read();
        } catch (const SqliteError& error) {
            if (!error.is_damage()) {
                throw;
            }
        }
    }
    return {};
}

}  // namespace

std::uint64_t place_of_record(std::string_view key) {
    return checksum(bytes_of_key(key), 0);
}

std::uint64_t record_checksum(std::string_view key, ByteView value) {
    return checksum(value, place_of_record(key));
}

Database::Database(const std::filesystem::path& file, Connection::Access access)
    : file_(file), connection_(file, access) {
    connection_.execute(settings);
}

void Database::create(const std::filesystem::path& file, const std::function<void(Database&)>& fill) {
    const File created{file, O_WRONLY | O_CREAT | O_TRUNC};
    created.give_to_folders_owner();
    {
        Database database{file};
        // The caller uses the file only once it is whole, so it needs no journal yet.
        database.connection_.execute("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
        database.connection_.execute(schema);
        database.commit(database.connection_, [&] { fill(database); });
        database.connection_.execute("PRAGMA journal_mode = WAL");
    }
    created.sync();
}

std::optional<Seal> Database::read_seal() {
    return unless_damaged([&] {
        Query query = connection_.query("SELECT value FROM records WHERE key = ?");
        return query.bind(bytes_of_key(seal_key)).step() ? decode_seal(query.bytes_at(0)) : std::nullopt;
    });
}

std::optional<Bytes> Database::read_entry(LogIndex index) {
    struct Row {
        bool exists = false;
        std::optional<Bytes> value;
    };
    const auto row_of = [&](std::string_view statement) {
        return unless_damaged([&]() -> Row {
            Query query = connection_.query(statement);
            return query.bind(index).step() ? Row{true, without_checksum(query.bytes_at(0), index)} : Row{};
        });
    };
    const Row stray = row_of("SELECT value FROM strays WHERE place = ?");
    return stray.exists ? stray.value : row_of("SELECT value FROM entries WHERE place = ?").value;
}

Bytes Database::read_tail() {
    return unless_damaged([&] {
        Query query = connection_.query("SELECT value FROM tail");
        const ByteView value = query.step() ? query.bytes_at(0) : ByteView{};
        return Bytes{value.begin(), value.end()};
    });
}

LogIndex Database::highest_index(LogIndex known) {
    constexpr LogIndex end = LogIndex{1} << 36U;  // no log gets that far
    constexpr LogIndex leaps_per_run = 8;  // a bad sector may be slow to fail, so it is not read too often
    LogIndex highest = known;
    const auto reads_all = [&](std::string_view statement, LogIndex after) {
        try {
            Query query = connection_.query(statement);
            for (query.bind(after); query.step();) {
                const auto place = static_cast<LogIndex>(query.number_at(0));
                highest = without_checksum(query.bytes_at(1), place) ? std::max(highest, place) : highest;
            }
            return true;
        } catch (const SqliteError& error) {
            if (!error.is_damage()) {
                throw;
            }
            return false;
        }
    };
    constexpr std::array<std::pair<std::string_view, std::string_view>, 2> tables{
        {{"SELECT place, value FROM entries WHERE place > ? ORDER BY place DESC",
          "SELECT place, value FROM entries WHERE place > ? ORDER BY place"},
         {"SELECT place, value FROM strays WHERE place > ? ORDER BY place DESC",
          "SELECT place, value FROM strays WHERE place > ? ORDER BY place"}}};
    for (const auto& [downwards, upwards] : tables) {
        std::ignore = reads_all(downwards, highest);
        for (LogIndex after = highest; after < end && !reads_all(upwards, after);) {
            after = std::max(after, highest);
            after += 1 + (after - highest) / leaps_per_run;
        }
    }
    return highest;
}

Recovered Database::read_records() {
    Recovered found;
    const bool reached_end = unless_damaged([&] {
        Query query = connection_.query("SELECT key, value FROM records");
        while (query.step()) {
            const ByteView key_bytes = query.bytes_at(0);
            std::string key{key_bytes.begin(), key_bytes.end()};
            if (key == seal_key) {
                continue;
            }
            if (std::optional<Bytes> value = without_checksum(query.bytes_at(1), place_of_record(key))) {
                found.records.emplace(std::move(key), std::move(*value));
            } else {
                found.damaged = true;
            }
        }
        return true;
    });
    found.damaged = found.damaged || !reached_end;
    return found;
}

// No second try: a page that has failed SQLite's checks can pass them once it is cached.
bool Database::is_well_formed(Extent extent) {
    try {
        constexpr std::array checks{"PRAGMA integrity_check(records)", "PRAGMA integrity_check(tail)",
                                    "PRAGMA integrity_check(1)"};
        Query query = connection_.query(checks.at(static_cast<std::size_t>(extent)));
        return query.step() && std::ranges::equal(query.bytes_at(0), bytes_of_key("ok"));
    } catch (const SqliteError& error) {
        if (!error.is_damage()) {
            throw;
        }
        return false;
    }
}

void Database::empty_journal() {
    checkpoint("PRAGMA wal_checkpoint(TRUNCATE)");
}

void Database::recycle_long_journal(bool is_hurried) {
    if (journal_pages_ >= (is_hurried ? hurried_journal_pages_max : journal_pages_max)) {
        checkpoint("PRAGMA wal_checkpoint(RESTART)");
    }
}

void Database::checkpoint(std::string_view statement) {
    journal_pages_ = 0;
    Query query = connection_.query(statement);
    if (!query.step() || query.number_at(0) != 0) {
        throw SqliteError("a reader held the checkpoint up", SqliteError::Kind::passing);
    }
}

void Database::commit(Connection& connection, const std::function<void()>& changes) {
    try {
        connection.query("BEGIN IMMEDIATE").step();
        changes();
        connection.query("COMMIT").step();
    } catch (...) {
        connection.roll_back();
        throw;
    }
    journal_pages_ = connection.journal_pages();
}

void Database::fold(const WriteBatch& changes, const Seal& seal, Detours detours) {
    if (!may_append()) {
        appender_.emplace(file_, Connection::Access::frugal).abandon();
        appender_->execute(settings);
    }
    const bool leaves_tail = detours.avoids_damage && !may_append() && !is_well_formed(Extent::tail);
    commit(connection_, [&] {
        if (leaves_tail) {
            leave_behind("tail");
        }
        if (detours.renews_records) {
            leave_behind("records");
        }
        if (!may_append()) {
            renew_tail();
        }
        for (const auto& [key, value] : changes.records) {
            if (value) {
                put_record(key, *value);
            } else {
                connection_.query("DELETE FROM records WHERE key = ?").bind(bytes_of_key(key)).step();
            }
        }
        for (const auto& [index, entry] : changes.entries) {
            if (detours.avoids_damage) {
                const Bytes stored = with_checksum(entry, index);
                connection_.query("REPLACE INTO strays VALUES (?, ?)").bind(index).bind(stored).step();
            } else {
                connection_.query("DELETE FROM strays WHERE place = ?").bind(index).step();
                put_entry(index, entry);
            }
        }
        // SQLite writes past a key that is out of order, and does not notice.
        if (!std::ranges::all_of(changes.entries, [&](const auto& entry) {
                return read_entry(entry.first) == entry.second;
            })) {
            throw SqliteError("an entry is not where it was written", SqliteError::Kind::damage);
        }
        put_seal(seal);
    });
}

// Dropping it would follow its pages.
void Database::leave_behind(std::string_view table) {
    connection_.execute(schema);
    const std::int64_t tables = [&] {  // only ever more, so the name is new
        Query count = connection_.query("SELECT count(*) FROM sqlite_master");
        return count.step() ? count.number_at(0) : 0;
    }();
    connection_.execute(fmt::format("ALTER TABLE {0} RENAME TO lost_{0}_{1}", table, tables).c_str());
    connection_.execute(schema);
}

// A checkpoint may tear a sector, and then needs all its pages from the journal. An append puts only its own
// there, so that it fits one sector of the journal. This puts the others there beforehand.
void Database::renew_tail() {
    connection_.execute(schema);
    connection_.query("INSERT OR IGNORE INTO tail VALUES (1, zeroblob(?))").bind(Tail::capacity).step();
    if (!is_well_formed(Extent::tail)) {  // or it could lead into another table's pages
        throw SqliteError("the tail is malformed", SqliteError::Kind::damage);
    }
    connection_.overwrite("tail", 0, Bytes(Tail::capacity));
}

void Database::append(std::size_t offset, ByteView frame) {
    Connection& appender = appender_.value();
    journal_pages_ = 0;  // if this fails, the next fold renews the tail
    commit(appender, [&] {
        appender.query("SELECT 1 FROM tail").step();  // only a statement notices a table that is new
        appender.overwrite("tail", offset, frame);
    });
}

void Database::put_row(std::string_view key, ByteView stored) {
    connection_.query("REPLACE INTO records VALUES (?, ?)").bind(bytes_of_key(key)).bind(stored).step();
}

void Database::put_seal(const Seal& seal) {
    put_row(seal_key, encode_seal(seal));
}

void Database::put_record(std::string_view key, ByteView value) {
    require(key != seal_key, "a record has a name");
    put_row(key, with_checksum(value, place_of_record(key)));
}

void Database::put_entry(LogIndex index, ByteView entry) {
    connection_.query("REPLACE INTO entries VALUES (?, ?)")
        .bind(index)
        .bind(with_checksum(entry, index))
        .step();
}

}  // namespace emberline
