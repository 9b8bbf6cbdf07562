! As stencil.c, on a grid whose rows wrap if there is an argument. It prints a weighted sum of cells.
module moving_down
  use polder
  implicit none
  type(polder_field) :: cells, columns, visits
  type(polder_network) :: relay
  type(polder_step) :: step
  logical :: wraps
contains
  subroutine load_columns(slice)
    type(polder_slice), intent(in) :: slice
    integer(8), pointer :: row(:, :)
    integer(8) :: x
    call polder_view(slice, columns, POLDER_TO_WRITE, row)
    row(:, slice%lower(2)) = [(x, x=slice%lower(1), slice%upper(1))]
  end subroutine

  ! The first node counts the steps, and the second adds up what it hears of that.
  recursive subroutine step_node(node)
    type(polder_node), intent(in) :: node
    integer(8) :: value, added
    added = 1
    call polder_node_value(node, value)
    if (node%number == 1) call polder_node_heard(node, 0, added)
    call polder_set_node(node, value + added)
  end subroutine

  subroutine print_node(node)
    type(polder_node), intent(in) :: node
    integer(8) :: value
    character(20) :: line
    call polder_node_value(node, value)
    write (line, '(a, i0)') 'heard ', value
    if (node%cell(2) == 20 .and. node%is_owned) call polder_print(step, line)
  end subroutine

  recursive subroutine move_down(slice)
    type(polder_slice), intent(in) :: slice
    integer(8), pointer :: now(:, :), added(:, :), next(:, :)
    integer, pointer :: counts(:, :)
    if (.not. wraps) call polder_for_each_node(slice, relay, step_node)
    call polder_view(slice, cells, POLDER_TO_READ, now)
    call polder_view(slice, columns, POLDER_TO_READ, added)
    call polder_view(slice, cells, POLDER_TO_WRITE, next)
    call polder_view(slice, visits, POLDER_TO_UPDATE, counts)
    associate (a => slice%lower, b => slice%upper)
      next = now(a(1):b(1), a(2) - 1:b(2) - 1) + added(a(1) + 1:b(1) + 1, a(2):b(2))
    end associate
    counts = counts + 1
  end subroutine
end module

program stencil
  use moving_down
  implicit none
  type(polder_stencil) :: grid
  type(polder_slice) :: own
  integer(8) :: whole(50, 40), i
  integer :: count
  character(40) :: line

  wraps = command_argument_count() > 0
  call polder_start()
  grid = polder_declare_stencil('grid', [50, 40], 1, periodic=[.false., wraps])
  cells = polder_declare_field(grid, 'cells', 0_8)
  columns = polder_declare_constant(grid, 'columns', -7_8, load_columns)
  visits = polder_declare_record(grid, 'visits', 0)
  if (.not. wraps) then
    relay = polder_declare_network(grid, 'relay', 0_8, reshape([24, 19, 25, 20], [2, 2]), [0, 1, 1])
  end if

  step = polder_loop(2)
  do while (polder_next(step))
    if (step%number == 1) then
      call polder_keep_stencil(step, grid)
    else if (polder_rank() == 0) then
      call polder_write(step, cells%array, POLDER_PUT, [0, 0], reshape([(i, i=0, 1999)], [50, 40]))
    end if
  end do
  call polder_advance(grid, 5, move_down)
  step = polder_loop(1)
  do while (polder_next(step))
    call polder_revert_stencil(step, grid)
  end do
  call polder_advance(grid, 3, move_down)
  step = polder_loop(1)
  do while (polder_next(step))
    own = polder_own(step, grid)
    if (.not. wraps) call polder_for_each_node(own, relay, print_node)
  end do

  call polder_read(polder_job(), visits%array, [49, 39], count)
  call polder_read(polder_job(), cells%array, [0, 0], whole)
  write (line, '(i0, a, i0)') count, ' visits, sum ', sum(pack(whole, .true.)*[(i, i=0, 1999)])
  if (polder_rank() == 0) call polder_print(polder_job(), line)
  call polder_finish()
end program
