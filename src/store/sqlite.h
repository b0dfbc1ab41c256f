// Ownership and errors for SQLite's C interface.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <stdexcept>
#include <string_view>

#include "core/base/types.h"

struct sqlite3;
struct sqlite3_stmt;

namespace emberline {

class SqliteError : public std::runtime_error {
public:
    enum class Kind : std::uint8_t {
        passing,
        damage,           // the file's content is wrong or unreadable, so trying again cannot help
        write_protected,  // the file or its card; the content may be sound
    };

    SqliteError(const std::string& what, Kind kind) : std::runtime_error(what), kind_(kind) {}
    [[nodiscard]] Kind kind() const { return kind_; }
    [[nodiscard]] bool is_damage() const { return kind_ == Kind::damage; }

private:
    Kind kind_;
};

// One run of a statement. Bound values must outlive it.
class Query {
public:
    explicit Query(sqlite3_stmt* statement);

    Query& bind(std::uint64_t number);
    Query& bind(ByteView bytes);
    bool step();  // true while there is a row
    [[nodiscard]] std::int64_t number_at(int column) const;
    [[nodiscard]] ByteView bytes_at(int column) const;

private:
    std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;  // reset, not finalized
    int bound_ = 0;
};

// For one thread at a time.
class Connection {
public:
    enum class Access : std::uint8_t {
        shared,           // with this process's other connections
        frugal,           // the same, but it journals a page without the others of its sector
        frozen,           // it only reads, ignores the write-ahead log, and needs the file to stay as it is
        write_protected,  // the same, but it reads the write-ahead log too, which must exist
    };

    // The file must exist, and may be empty.
    Connection(const std::filesystem::path& file, Access access);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;

    void execute(const char* statements);
    // `statement` must be a literal: it is compiled once, and found again by its text.
    [[nodiscard]] Query query(std::string_view statement);
    void roll_back() noexcept;
    // Within a transaction. It changes those bytes of the `value` in the table's row 1, and only their pages.
    void overwrite(const char* table, std::size_t offset, ByteView bytes);
    // The write-ahead log's length after this connection's last commit. It makes no checkpoint by itself,
    // since SQLite would drop that one's errors.
    [[nodiscard]] int journal_pages() const { return journal_pages_; }
    // Closing it will then write and remove nothing.
    void abandon() noexcept;

private:
    int journal_pages_ = 0;
    std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
    std::map<std::string_view, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace emberline
